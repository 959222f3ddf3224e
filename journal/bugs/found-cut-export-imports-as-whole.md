# An export that was cut short or damaged imported as if whole

**Found by** reading the code in independent testing of the operator's tools (a model), and then shown on real processes.

**How it showed.** An export's `manifest.csv` was cut after its first line, as an interrupted copy can leave it. `import --from` loaded
nothing and exited with 0. With one byte of a data file changed, it loaded the wrong value. An export that is killed was already refused,
since its manifest is renamed into place last.

**Cause.** The manifest had no end, so every prefix of its lines was a valid manifest. It knew a file only by its size.

**Fix.** Version 2 gives each file a CRC-32C, and ends in a row with the checksum of the rows above. That is taken over the cells, so other
line ends do no harm. A version 1 export numbers its files from 0, so its manifest is refused if the numbers have a gap, or if the folder has
such a file that it does not list.

**What is left.** A version 1 export that has lost both the end of its manifest and exactly the highest-numbered files is the same as a smaller
export, so nothing can tell. A later audit (a model) read the earlier exporter and agreed: it writes no count or total, and no file names another. The manifest
is sorted by name, so the lost files must also be the last by name.

**Later.** Since nothing can tell, such an export now loads only with `--allow-unverified`. It is refused as before if it shows damage.

**Cost.** An import reads the export once more before it starts, in each of its parts. Not measured. Earlier releases cannot read a new export.

**Tests.** `ExportManifestTest`. Its case of what is left, with that flag, is expected to fail.
