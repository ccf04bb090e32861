package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	s3FirstBackoff = 200 * time.Millisecond
	s3MaxBackoff   = 10 * time.Second
	// s3DefaultRetryTimeout also applies until the service first responds, so that a wrong endpoint fails quickly.
	s3DefaultRetryTimeout = 6 * time.Second
	// credentialsExpiryWindow is how long before their expiry credentials are renewed.
	credentialsExpiryWindow = time.Minute
)

var errExpiredCredentials = errors.New("the credentials have expired, which --s3-credentials-command can renew")

// S3Config locates an S3-compatible service. Credentials are never discovered.
type S3Config struct {
	// Endpoint is a URL under which buckets are paths. Empty selects Amazon S3 in Region.
	Endpoint                                   string
	Region                                     string
	AccessKeyID, SecretAccessKey, SessionToken string
	// CredentialsCommand, if set, is a shell command in the manner of the AWS credential_process, which replaces the keys.
	CredentialsCommand string
	// RetryTimeout is how long after a request's first failure another attempt may begin.
	// An attempt fails after a third of it without progress, but no less than s3DefaultRetryTimeout.
	RetryTimeout time.Duration
	// IsSingleWriter admits a service without conditional writes. Simultaneous backups then exclude each other only if
	// its reads reflect completed writes, which no client can verify.
	IsSingleWriter bool
}

// s3Storage requires only PutObject and GetObject, because parts are small. It uses
// the AWS SDK's signer without a service client, which every node would map
// (journal/backup.md).
type s3Storage struct {
	config   S3Config
	location string
	// base is the URL of the prefix.
	base         url.URL
	client       *http.Client
	credentials  *aws.CredentialsCache
	hasResponded atomic.Bool
}

func newS3Storage(bucketAndPrefix string, config S3Config) (Storage, error) {
	bucket, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	if bucket == "" {
		return nil, fmt.Errorf("location is s3://%s, expected s3://BUCKET/PREFIX", bucketAndPrefix)
	}
	provider, err := newCredentialsProvider(config)
	if err != nil {
		return nil, err
	}
	base := &url.URL{Scheme: "https", Host: getAmazonHost(config.Region)}
	switch {
	case config.Endpoint != "":
		if base, err = url.Parse(config.Endpoint); err != nil || base.Host == "" ||
			base.Scheme != "http" && base.Scheme != "https" {
			return nil, fmt.Errorf("--s3-endpoint is %q, expected a URL such as https://s3.example.com", config.Endpoint)
		}
	case !strings.Contains(bucket, "."):
		// Amazon's certificates do not cover bucket names with dots.
		base.Host, bucket = bucket+"."+base.Host, ""
	}
	base.Path = path.Join("/", base.Path, bucket, prefix)
	// With HTTP/2, the retry of a stalled request would use the same connection.
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Protocols, transport.TLSClientConfig = &http.Protocols{}, nil
	transport.Protocols.SetHTTP1(true)
	// A redirect would send the signed request to a host that the user did not name.
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error {
		return http.ErrUseLastResponse
	}}
	setWindow := func(options *aws.CredentialsCacheOptions) { options.ExpiryWindow = credentialsExpiryWindow }
	return &s3Storage{
		config: config, location: "s3://" + strings.TrimSuffix(bucketAndPrefix, "/"), base: *base, client: client,
		credentials: aws.NewCredentialsCache(provider, setWindow),
	}, nil
}

func newCredentialsProvider(config S3Config) (aws.CredentialsProvider, error) {
	if config.CredentialsCommand != "" {
		return credentialsCommand{processcreds.NewProvider(config.CredentialsCommand)}, nil
	}
	if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return nil, errors.New("an s3:// location needs the environment variables AWS_ACCESS_KEY_ID and " +
			"AWS_SECRET_ACCESS_KEY, or --s3-credentials-command")
	}
	return credentials.NewStaticCredentialsProvider(config.AccessKeyID, config.SecretAccessKey, config.SessionToken), nil
}

// credentialsCommand keeps the command's output, which holds the secret key, out of errors.
type credentialsCommand struct{ provider *processcreds.Provider }

func (c credentialsCommand) Retrieve(ctx context.Context) (aws.Credentials, error) {
	keys, err := c.provider.Retrieve(ctx)
	// The SDK has no type for this error, and wraps the decoder's in a message that quotes the output.
	failure, ok := errors.AsType[*processcreds.ProviderError](err)
	if ok && strings.HasPrefix(failure.Err.Error(), "parse failed") {
		return keys, fmt.Errorf("its output is not the JSON of a credential_process: %w", errors.Unwrap(failure.Err))
	}
	return keys, err
}

func getAmazonHost(region string) string {
	domain := "amazonaws.com"
	switch prefix, _, _ := strings.Cut(region, "-"); prefix {
	case "cn":
		domain = "amazonaws.com.cn"
	case "eusc":
		domain = "amazonaws.eu"
	}
	return "s3." + region + "." + domain
}

func (s *s3Storage) String() string { return s.location }

func (s *s3Storage) WriteObject(ctx context.Context, name string, data []byte) error {
	_, err := s.sendWithRetries(ctx, http.MethodPut, name, nil, data)
	return err
}

const probeName = manifestName + ".probe"

// probeConditions writes one object twice, which shows whether the service enforces If-None-Match.
func (s *s3Storage) probeConditions(ctx context.Context) (isEnforced bool, err error) {
	writeProbe := func() error { return s.writeIfAbsent(ctx, probeName, placeholder) }
	if err = writeProbe(); err == nil {
		err = writeProbe()
	}
	if isEnforced = errors.Is(err, fs.ErrExist); isEnforced || errors.Is(err, errors.ErrUnsupported) {
		return isEnforced, nil
	}
	return false, err
}

func (s *s3Storage) CheckExclusiveCreate(ctx context.Context) error {
	if s.config.IsSingleWriter {
		return nil
	}
	if isEnforced, err := s.probeConditions(ctx); isEnforced || err != nil {
		return err
	}
	return fmt.Errorf("the service of %s does not enforce If-None-Match, so a simultaneous backup could replace "+
		"this one; pass --single-writer if no other backup writes to this location", s.location)
}

func (s *s3Storage) CreateObject(ctx context.Context, name string, data []byte) error {
	if s.config.IsSingleWriter {
		if isEnforced, err := s.probeRepeatedly(ctx); err != nil {
			return err
		} else if !isEnforced {
			return s.createByConsensus(ctx, name, data)
		}
	}
	return s.writeIfAbsent(ctx, name, data)
}

// probeRepeatedly is probeConditions for a service that may refuse the condition with any error. A transient error must
// not select the consensus, which does not exclude another backup's conditional write. So an error counts as a refusal
// only if it recurs in each of maxProbeCount probes, while the same write without the condition succeeds after each.
func (s *s3Storage) probeRepeatedly(ctx context.Context) (isEnforced bool, err error) {
	const maxProbeCount = 3
	for range maxProbeCount {
		if isEnforced, err := s.probeConditions(ctx); err == nil {
			return isEnforced, nil
		}
		if err := s.WriteObject(ctx, probeName, placeholder); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (s *s3Storage) writeIfAbsent(ctx context.Context, name string, data []byte) error {
	_, err := s.sendWithRetries(ctx, http.MethodPut, name, http.Header{"If-None-Match": {"*"}}, data)
	return err
}

func (s *s3Storage) ReadObject(ctx context.Context, name string) ([]byte, error) {
	return s.sendWithRetries(ctx, http.MethodGet, name, nil, nil)
}

// DiscardObject ignores a failure, because a backup's credentials need not allow DeleteObject.
func (s *s3Storage) DiscardObject(ctx context.Context, name string) {
	_, _, _ = s.send(ctx, http.MethodDelete, name, nil, nil)
}

func (s *s3Storage) getRetryTimeout() time.Duration {
	if s.hasResponded.Load() {
		return cmp.Or(s.config.RetryTimeout, s3DefaultRetryTimeout)
	}
	return s3DefaultRetryTimeout
}

func (s *s3Storage) sendWithRetries(
	ctx context.Context, method, name string, header http.Header, body []byte,
) ([]byte, error) {
	for start, backoff := time.Now(), s3FirstBackoff; ; backoff = min(2*backoff, s3MaxBackoff) {
		data, isRetryable, err := s.send(ctx, method, name, header, body)
		if err == nil {
			return data, nil
		}
		// The first attempt may have advanced for longer than the timeout.
		if backoff == s3FirstBackoff && s.hasResponded.Load() {
			start = time.Now()
		}
		remaining := s.getRetryTimeout() - time.Since(start)
		if !isRetryable || remaining <= 0 {
			return nil, fmt.Errorf("%s %s/%s: %w", method, s.location, name, err)
		}
		if !concurrent.Sleep(ctx, min(backoff/2+rand.N(backoff/2), remaining)) {
			return nil, ctx.Err()
		}
	}
}

func (s *s3Storage) send(
	ctx context.Context, method, name string, header http.Header, body []byte,
) (data []byte, isRetryable bool, err error) {
	target := s.base
	target.Path = path.Join(target.Path, name)
	target.RawPath = httpbinding.EscapePath(target.Path, false)
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, false, err
	}
	maps.Copy(request.Header, header)
	digest := computeDigest(body)
	request.Header.Set("X-Amz-Content-Sha256", digest)
	if method == http.MethodPut {
		// A bucket with Object Lock refuses a write without this header.
		checksum := md5.Sum(body)
		request.Header.Set("Content-MD5", base64.StdEncoding.EncodeToString(checksum[:]))
	}
	keys, err := s.credentials.Retrieve(ctx)
	if err != nil {
		return nil, s.hasResponded.Load(), fmt.Errorf("--s3-credentials-command: %w", err)
	}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	if err := signer.SignHTTP(ctx, keys, request, digest, "s3", s.config.Region, time.Now()); err != nil {
		return nil, false, err
	}
	ctx, timer, stopTimer := startStallTimer(ctx, max(s.getRetryTimeout()/3, s3DefaultRetryTimeout))
	defer stopTimer()
	if request = request.WithContext(ctx); len(body) > 0 {
		request.Body, request.GetBody = io.NopCloser(timer.watchReader(request.Body, true)), nil
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, true, err
	}
	defer response.Body.Close()
	s.hasResponded.Store(true)
	if data, err = io.ReadAll(io.LimitReader(timer.watchReader(response.Body, false), maxObjectBytes)); err != nil {
		return nil, true, err
	}
	isRetryable, err = checkS3Response(response, data)
	if errors.Is(err, errExpiredCredentials) && s.config.CredentialsCommand != "" {
		s.credentials.Invalidate()
		isRetryable = true
	}
	return data, isRetryable, err
}

// checkS3Response returns the error that a response reports. PutObject may report one with status 200.
func checkS3Response(response *http.Response, body []byte) (isRetryable bool, err error) {
	isOK := response.StatusCode == http.StatusOK
	if isOK && response.Request.Method == http.MethodGet {
		return false, nil
	}
	var failure struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}
	hasError := xml.Unmarshal(body, &failure) == nil
	isRetryable = isOK || response.StatusCode >= http.StatusInternalServerError ||
		response.StatusCode == http.StatusTooManyRequests ||
		failure.Code == "RequestTimeout" || failure.Code == "ConditionalRequestConflict"
	switch {
	case response.StatusCode == http.StatusPreconditionFailed:
		return false, fs.ErrExist
	case response.StatusCode == http.StatusNotImplemented:
		return false, fmt.Errorf("%w: status %s: %.200q", errors.ErrUnsupported, response.Status, body)
	case !hasError && isOK:
		return false, nil
	case !hasError:
		return isRetryable, fmt.Errorf("status %s: %.200q", response.Status, body)
	case failure.Code == "ExpiredToken" || failure.Code == "TokenRefreshRequired":
		return false, fmt.Errorf("%w: status %s: %s", errExpiredCredentials, response.Status, failure.Code)
	case failure.Code == "NoSuchKey":
		return false, fs.ErrNotExist
	}
	return isRetryable, fmt.Errorf("status %s: %s: %s", response.Status, failure.Code, failure.Message)
}
