package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;

/**
 * Finds the vertices that have the values by which a pattern names its far end. Searching from them
 * too changes what is read, but neither the paths nor their order.
 *
 * @param unique whether that is a lookup. Otherwise it may be a scan
 */
public record Targets(Pipeline pipeline, int slot, boolean unique) {
  void require(Demand demand) {
    Demand onOutput = new Demand(Demand.Duplicates.IGNORED);
    onOutput.use(slot);
    demand.includeSubquery(pipeline, onOutput);
  }

  /** Aims all the walks, or none if they have more than a batch of targets. */
  void aim(Execution execution, Batch batch, List<PatternWalk> walks) {
    List<List<VertexId>> found =
        Stream.<List<VertexId>>generate(ArrayList::new).limit(walks.size()).toList();
    int[] room = {Batch.ROWS};
    boolean areFew =
        pipeline.feed(
            execution,
            batch.select(IntArrayList.toList(walks.stream().mapToInt(walk -> walk.row))),
            rows -> {
              VertexColumn vertices = rows.vertices(slot);
              for (int row = 0; row < rows.size(); row++) {
                found.get(rows.origin(row)).add(vertices.get(row));
              }
              room[0] -= rows.size();
              return room[0] >= 0;
            });
    for (int i = 0; areFew && i < walks.size(); i++) {
      walks.get(i).aimAt(found.get(i));
    }
  }
}
