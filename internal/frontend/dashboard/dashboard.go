// Package dashboard embeds the web page that a node serves at "/". The files hold
// no data: the page calls the public HTTP API with the user's token.
package dashboard

import (
	"embed"
	"net/http"
	"path"
)

// contentSecurityPolicy allows only the node's own files and API. Requiring
// trusted types, with no policy allowed, makes every HTML-parsing DOM call fail.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed web
var files embed.FS

// contentTypes replaces package mime, whose answers depend on the machine.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8",
	".svg": "image/svg+xml",
}

// NewHandler serves "/" and the files under /assets/.
func NewHandler() http.Handler { return http.HandlerFunc(serveFile) }

func serveFile(writer http.ResponseWriter, request *http.Request) {
	name := request.URL.Path
	if name == "/" {
		name = "/index.html"
	}
	content, err := files.ReadFile("web" + name)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	header := writer.Header()
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	_, _ = writer.Write(content) // A failure means that the client is gone.
}
