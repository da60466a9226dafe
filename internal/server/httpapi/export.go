package httpapi

import (
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/router"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/server/request"
)

// maxExports bounds the export responses in progress, each of which holds one page.
const maxExports = 16

// handleExport sends every page, or with a cursor only one. It reads the first before it chooses the status.
func (s *Server) handleExport(e exchange) *api.Error {
	if !e.Request.Header.IsHTTP11() { // Without chunks, a client could not tell a failed export from a complete one.
		return api.Errorf(api.CodeInvalidRequest, "the request uses %.20s; an export needs HTTP/1.1", e.Request.Header.Protocol())
	}
	collection, err := e.findCollection()
	if err != nil {
		return err
	}
	stale, isPaged := string(e.QueryArgs().Peek("stale")), e.QueryArgs().Has("cursor")
	if e.QueryArgs().Has("stale") && stale != "include" && stale != "exclude" {
		return api.Errorf(api.CodeInvalidValue, `stale is %.80q; expected "include" or "exclude"`, stale)
	}
	body := &exportBody{server: s, connection: e.getConnection(), shardCount: len(e.state.Map.Shards), isPaged: isPaged}
	body.request = storageapi.ExportRequest{Collection: collection.ID, ClearedVersion: collection.ClearedVersion, ExcludeStale: stale != "include"}
	body.request.Position, err = request.ParseExportCursor(string(e.QueryArgs().Peek("cursor")), e.state.Catalog, collection, body.shardCount)
	if err != nil {
		return err
	}
	if err := body.readFirstPage(); err != nil {
		_ = body.Close() // It cannot fail.
		return err
	}
	if isPaged {
		nextCursor := api.EndCursor
		if body.hasNextPage() {
			nextCursor = request.FormatExportCursor(e.state.Catalog, collection, body.page.Next)
		}
		e.Response.Header.Set(api.HeaderNextCursor, nextCursor)
		if body.page.IsStale {
			e.Response.Header.Set(api.HeaderStaleShard, strconv.Itoa(int(body.request.Position.Shard)))
		}
	}
	e.SetContentType(api.JSONLinesContentType)
	e.SetBodyStream(body, -1)
	return nil
}

// exportBody is a fasthttp.BodyWriterTo, which fasthttp writes after the handler has returned, and then closes.
type exportBody struct {
	server     *Server
	connection *connection
	shardCount int
	isPaged    bool
	request    storageapi.ExportRequest // Of page.
	page       router.ExportPage
}

func (b *exportBody) readFirstPage() (err *api.Error) {
	if b.server.exportCount.Add(1) > maxExports {
		return api.Errorf(api.CodeOverloaded, "%d exports are in progress at this router", maxExports)
	}
	if start := &b.request.Position; start.Shard == 0 && len(start.ID) == 0 {
		err = b.server.Router.CheckExportable(b.server.serving, b.request)
	}
	if err == nil {
		b.page, err = b.server.Router.ReadExportPage(b.server.serving, b.request)
	}
	return err
}

func (b *exportBody) hasNextPage() bool { return int(b.page.Next.Shard) < b.shardCount }

func (b *exportBody) SupportsBodyWriteTo() bool { return true }

func (b *exportBody) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (b *exportBody) WriteTo(output io.Writer) (writtenCount int64, err error) {
	b.connection.task.RunBlocking(func() { writtenCount, err = b.writePages(output) })
	return writtenCount, err
}

// writePages reports a failed read as a last line. Its error makes fasthttp close the connection
// without the final chunk, so that no HTTP client takes the body for complete.
func (b *exportBody) writePages(output io.Writer) (writtenCount int64, err error) {
	writeText := func(text []byte) error {
		if err := b.connection.SetWriteDeadline(time.Now().Add(ioTimeout)); err != nil {
			return err
		}
		count, err := output.Write(text)
		writtenCount += int64(count)
		return err
	}
	for {
		if err := writeText(b.page.Lines); err != nil || b.isPaged || !b.hasNextPage() {
			return writtenCount, err
		}
		b.page.Release()
		b.request.Position = b.page.Next
		var failure *api.Error
		b.page, failure = b.server.Router.ReadExportPage(b.server.serving, b.request)
		if failure != nil {
			err = errors.Join(failure, writeText(api.FormatExportFailure(failure, b.request.Position.IsInSet)))
			return writtenCount, err
		}
	}
}

func (b *exportBody) Close() error {
	b.server.exportCount.Add(-1)
	b.page.Release()
	return nil
}
