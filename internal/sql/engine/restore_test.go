package engine_test

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/restore"
)

func init() {
	engine.PlanRestore = func(path, tmp string, current pages.Source) ([]byte, error) {
		file, err := restore.Open(context.Background(), path, dbfile.TempSpace{Dir: tmp})
		if err != nil {
			return nil, err
		}
		program, err := file.Program(context.Background(), current, 0)
		return program, errors.Join(err, file.Close())
	}
}
