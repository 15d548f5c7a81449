package client

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/replication/backup"
	"github.com/strandline/strandline/internal/sql/engine"
)

// This process opens the files that it is given, and their contents travel. The node may see other files, or none.

// Create starts a strand. o.From, if set, is a path.
func (c *Client) Create(ctx context.Context, name string, o strandline.CreateOptions) (strandline.Status, error) {
	if o.From == "" {
		return call[strandline.Status](ctx, c, http.MethodPost, "/v1/strands", jsonapi.Create{Name: name, CreateOptions: o})
	}
	file, err := engine.OpenInput(ctx, o.From)
	if err != nil {
		return strandline.Status{}, err
	}
	defer file.Close()
	return c.CreateFrom(ctx, name, o, file)
}

// CreateFrom starts a strand from a database or script, which o.From only names.
func (c *Client) CreateFrom(ctx context.Context, name string, o strandline.CreateOptions, file io.Reader) (strandline.Status, error) {
	return upload[strandline.Status](ctx, c, "/v1/strands", jsonapi.Create{Name: name, CreateOptions: o}, file)
}

// Restore puts a file's data back into the strand.
func (s *Strand) Restore(ctx context.Context, path string) (strandline.Position, error) {
	file, err := engine.OpenInput(ctx, path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reply, err := upload[jsonapi.Committed](ctx, s.client, s.path+"/restore", jsonapi.Restore{Path: path}, file)
	return reply.Position, err
}

// Export writes a snapshot to a SQLite file, in place of any database at path.
func (s *Strand) Export(ctx context.Context, path string, level Level) (strandline.Stamp, error) {
	return s.export(ctx, path, "read="+url.QueryEscape(string(level)), nil)
}

// export writes nothing unless the node sends the position at, if that is set.
func (s *Strand) export(ctx context.Context, path, query string, at *strandline.Position) (stamp strandline.Stamp, err error) {
	response, err := s.client.exchange(ctx, streaming, http.MethodGet, s.path+"/pages?"+query, "*/*", nil)
	if err != nil {
		return stamp, err
	}
	defer response.Body.Close()
	if err := json.Unmarshal([]byte(response.Header.Get(jsonapi.StampHeader)), &stamp); err != nil {
		return stamp, err
	}
	if at != nil && stamp.Position != *at { // a node ignores a parameter that it doesn't know
		return stamp, failure.New(failure.UpgradeRequired, "%s", nodeIsOlder)
	}
	var mark engine.Mark // an export without one is still whole
	if err := json.Unmarshal([]byte(cmp.Or(response.Header.Get(jsonapi.MarkHeader), "{}")), &mark); err != nil {
		return stamp, err
	}
	return stamp, engine.ExportStream(ctx, response.Body, response.ContentLength, mark, path)
}

// Backup saves the whole strand in a file, in place of any backup at path.
func (s *Strand) Backup(ctx context.Context, path string, level Level) (stamp strandline.Stamp, err error) {
	response, err := s.client.exchange(ctx, streaming, http.MethodGet, s.path+"/backup?read="+url.QueryEscape(string(level)), "*/*", nil)
	if err != nil {
		return stamp, err
	}
	defer response.Body.Close()
	if err := json.Unmarshal([]byte(response.Header.Get(jsonapi.StampHeader)), &stamp); err != nil {
		return stamp, err
	}
	return stamp, backup.Save(ctx, path, func(file io.Writer) error { return backup.Copy(ctx, file, response.Body) })
}

// BackUpGuests keeps a backup of each of the host's guests in a folder.
func (c *Client) BackUpGuests(ctx context.Context, dir string) ([]strandline.GuestBackup, error) {
	listed, err := call[jsonapi.ToBackUp](ctx, c, http.MethodGet, "/v1/host/backup", nil)
	if err != nil {
		return nil, err
	}
	saved, err := backup.SaveAll(ctx, dir, listed.Guests, func(id, path string) (uint64, error) {
		stamp, err := c.Strand(id).Backup(ctx, path, Stale)
		return stamp.Position, err
	})
	if err == nil {
		_, err = call[struct{}](ctx, c, http.MethodPut, "/v1/host/backup", nil)
	}
	return saved, err
}

// RecoverFrom recovers the strand with a backup. The device needn't have joined it.
func (s *Strand) RecoverFrom(ctx context.Context, path string, o strandline.RecoverFromOptions) (strandline.Recovery, error) {
	file, err := os.Open(path)
	if err != nil {
		return strandline.Recovery{}, failure.New(failure.Invalid, "%v", err)
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.IsDir() {
		return strandline.Recovery{}, failure.New(failure.Invalid, "%s is a folder, and not a file from `strandline backup`", path)
	}
	return upload[strandline.Recovery](ctx, s.client, s.path+"/recover", jsonapi.Recover{From: path, RecoverFromOptions: o}, file)
}

func upload[T any](ctx context.Context, c *Client, path string, request any, file io.Reader) (reply T, err error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	path += "?" + url.Values{jsonapi.RequestParameter: {string(encoded)}}.Encode()
	response, err := c.exchange(ctx, streaming, http.MethodPut, path, "application/json", io.NopCloser(file)) // the caller closes it
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply, err
}
