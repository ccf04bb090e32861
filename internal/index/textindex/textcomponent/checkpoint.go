package textcomponent

import (
	"context"
	"errors"

	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex"
)

func (c *Component) getDirectory(parent itemlog.Directory) textindex.Directory {
	return textindex.Directory{FS: parent.FS, Path: parent.FS.PathJoin(parent.Path, c.environment.DirectoryName)}
}

// checkpoint is a component.Checkpoint. It needs no turn of the writer, and tolerates compactions.
type checkpoint struct {
	*Component
	ctx    context.Context
	cancel context.CancelFunc
}

// BeginCheckpoint implements component.Component.
func (c *Component) BeginCheckpoint() component.Checkpoint {
	ctx, cancel := context.WithCancel(context.Background())
	return &checkpoint{c, ctx, cancel}
}

func (c *checkpoint) Write(writer component.CheckpointWriter) (section []byte, err error) {
	if err = c.beginWriting(); err == nil {
		defer c.endWriting()
		section, err = c.index.WriteCheckpoint(c.ctx, c.getDirectory(writer.Directory))
	}
	if err != nil && writer.Guard != nil {
		// The guard's error tells the builder that the checkpoint was aborted, and did not fail.
		err = errors.Join(writer.Guard(func() {}), err)
	}
	return section, err
}

func (c *Component) beginWriting() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWriting = !c.isClosed; c.isClosed {
		return rowtable.ErrClosed
	}
	return nil
}

func (c *Component) endWriting() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWriting = false; c.isClosed {
		c.index.Close()
	}
}

func (c *checkpoint) Commit() { c.index.CommitCheckpoint() }

// Abort ends Write after the file that it is writing, whose segment it holds until then.
func (c *checkpoint) Abort() { c.cancel() }

// ListLogs implements component.Component. The text index has files of its own instead.
func (c *Component) ListLogs() []*itemlog.Log { return nil }

// RemoveObsoleteFiles implements component.FileOwner.
func (c *Component) RemoveObsoleteFiles(directory itemlog.Directory) error {
	return c.index.RemoveObsoleteFiles(c.getDirectory(directory))
}

// ReadCheckpoint implements component.Component. It leaves the files to FinishLoad, because their keys need the rows.
func (c *Component) ReadCheckpoint(_ itemlog.Directory, section []byte) error {
	c.loadedSection = string(section)
	return nil
}

// FinishLoad implements component.Component.
func (c *Component) FinishLoad(directory itemlog.Directory) error {
	return c.index.LoadCheckpoint(c.getDirectory(directory), []byte(c.loadedSection))
}
