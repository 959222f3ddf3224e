# An empty row group among others fails a Parquet import

**Found by** independent testing of the importer's fixes (a model). **Open**, and as at a6e6d399.

Arrow writes a group of no rows for an empty batch. The import then stops with "Failed to fetch metadata for row group 1", and loads nothing.
`ParquetTable` opens no reader for a file without rows, but a span's range still covers an empty group between full ones. Ending a span there has
not been tried.

**Test.** `FileFormsTest.readsParquetWithAnEmptyRowGroupAmongOthers`, which is expected to fail. pyarrow's `ParquetWriter` wrote its file.
