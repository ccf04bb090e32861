package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/backup"
)

// backupFlags are the flags that backup and restore share.
type backupFlags struct {
	S3Endpoint           string `name:"s3-endpoint" env:"LAGBOUND_S3_ENDPOINT,AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" placeholder:"URL" help:"URL of an S3-compatible service (default: Amazon S3)."`
	S3Region             string `name:"s3-region" env:"LAGBOUND_S3_REGION,AWS_REGION" default:"us-east-1" help:"The bucket's region."`
	S3CredentialsCommand string `name:"s3-credentials-command" env:"LAGBOUND_S3_CREDENTIALS_COMMAND" placeholder:"COMMAND" help:"Prints credentials as an AWS credential_process does, and is run again when they expire."`
	Concurrency          int    `default:"4" help:"Shards or parts in progress at once."`
	clientFlags
}

// newConfig returns a configuration without a client.
func (f *backupFlags) newConfig(location string, isSingleWriter bool) (backup.Config, error) {
	if err := checkConcurrency(f.Concurrency); err != nil {
		return backup.Config{}, err
	}
	storage, err := backup.OpenStorage(location, backup.S3Config{
		Endpoint: f.S3Endpoint, Region: f.S3Region, AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		CredentialsCommand: f.S3CredentialsCommand, RetryTimeout: f.Timeout, IsSingleWriter: isSingleWriter,
	})
	return backup.Config{Storage: storage, Concurrency: f.Concurrency}, err
}

func (f *backupFlags) printResult(streams *streams, manifest *backup.Manifest, text string) error {
	return f.printSummary(streams.stdout, map[string]any{"backup_id": manifest.BackupID, "record_count": manifest.RecordCount},
		fmt.Sprintf("%s Backup ID: %s. Records: %d.", text, escapeText(manifest.BackupID), manifest.RecordCount))
}

func warnOfUnconfirmedMetadata(streams *streams, manifest *backup.Manifest) {
	if manifest.IsMetadataUnconfirmed {
		fmt.Fprintln(streams.stderr, "Warning: the metadata group was unavailable during the backup. Its records are complete, "+
			"but its indexes and expiry schedule are one node's copy, and may be out of date.")
	}
}

type backupCommand struct {
	Location string `arg:"" help:"A directory, or s3://BUCKET/PREFIX with credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
	// SingleWriter allows a service without conditional writes. It is off because simultaneous backups then exclude
	// each other only if its reads reflect completed writes.
	// Turn it on if each backup has its own location (journal/backup-exclusion.md).
	SingleWriter bool `help:"Promise that no other backup writes to this location, for S3 without conditional writes."`
	// Resume saves copying the finished shards again. It is off because those shards then date from the
	// earlier run. Turn it on to continue a backup that failed recently (journal/bugs/R200-throttled-backup.md).
	Resume bool `env:"-" help:"Keep the shards that an unfinished backup in this location has copied."`
	backupFlags
}

func (c *backupCommand) Run(ctx context.Context, streams *streams) error {
	config, err := c.newConfig(c.Location, c.SingleWriter)
	if err != nil {
		return err
	}
	if config.Client, err = c.connect(); err != nil {
		return err
	}
	defer config.Client.Close()
	config.OnProgress, config.Resumes = newRecordReporter(streams, "Copied"), c.Resume
	config.FetchStatus = func(ctx context.Context) (*lagboundv1.StatusResponse, bool, error) {
		status, err := c.fetchStatus(ctx, config.Client)
		return status.StatusResponse, status.isConfirmed, err
	}
	manifest, err := backup.Create(ctx, config)
	if err != nil {
		return err
	}
	warnOfUnconfirmedMetadata(streams, manifest)
	if c.Resume {
		fmt.Fprintf(streams.stderr, "The backup holds every write that was acknowledged before %s.\n",
			manifest.StartedAt.Format(time.RFC3339))
	}
	return c.printResult(streams, manifest, fmt.Sprintf("Wrote the backup to %s.", config.Storage))
}
