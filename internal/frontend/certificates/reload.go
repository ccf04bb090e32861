package certificates

import (
	"fmt"
	"time"
)

const (
	reloadInterval = time.Second
	// Handshakes wait for a reload during its first maxReloadWait. It is logged as a failure after reloadTimeout.
	maxReloadWait, reloadTimeout = 200 * time.Millisecond, time.Second
)

// getMaterial starts a reload if one is due. At most one runs, so a hung file holds one thread.
func (i *Identity) getMaterial() *material {
	i.mutex.Lock()
	if i.reloaded == nil && time.Since(i.loadedAt) >= reloadInterval {
		i.loadedAt, i.reloaded = time.Now(), make(chan struct{})
		go i.reloadMaterial()
	}
	reloaded, deadline := i.reloaded, i.loadedAt.Add(maxReloadWait)
	i.mutex.Unlock()
	if reloaded != nil {
		select {
		case <-reloaded:
		case <-time.After(time.Until(deadline)):
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.current
}

func (i *Identity) reloadMaterial() {
	timer := time.AfterFunc(reloadTimeout, func() {
		i.logFailure(fmt.Errorf("the certificate, key and CA files have not been read within %s", reloadTimeout))
	})
	loaded, err := i.load()
	if timer.Stop(); err != nil {
		i.logFailure(err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if err == nil {
		if !loaded.certificate.Leaf.Equal(i.current.certificate.Leaf) || !loaded.roots.Equal(i.current.roots) {
			i.logger.Info("reloaded the certificates", "expiry", loaded.expiry)
		}
		i.current, i.lastFailure = loaded, ""
	}
	close(i.reloaded)
	i.reloaded = nil
}

func (i *Identity) logFailure(err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if err.Error() != i.lastFailure {
		i.logger.Error("certificate reload failed; the previous certificate stays in effect", "error", err)
	}
	i.lastFailure = err.Error()
}
