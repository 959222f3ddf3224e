package keystone.query.path;

import keystone.query.execution.Demand;
import keystone.query.execution.Pipeline;

/**
 * What only a whole path can answer. Each pipeline drops the rows that fail.
 *
 * @param onPath all of it, for rows that hold a path
 * @param onLength what needs nothing of the path but its length
 */
public record Conditions(Pipeline onPath, Pipeline onLength) {
  void require(Demand demand) {
    demand.includeSubquery(onPath, new Demand(Demand.Duplicates.IGNORED));
    demand.includeSubquery(onLength, new Demand(Demand.Duplicates.IGNORED));
  }
}
