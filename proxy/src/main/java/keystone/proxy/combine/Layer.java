package keystone.proxy.combine;

import java.util.List;
import java.util.SortedMap;
import keystone.model.change.Change;
import keystone.proxy.commit.Certification;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/**
 * What one statement has done in a group.
 *
 * @param changes its writes, with the system's own records
 * @param shares those as it would have sent them alone, with its captures and witnesses
 * @param holds of the rows that it has read, and that nothing else holds (W41)
 * @param certification null unless the statement is serializable
 */
public record Layer(
    WriteSet writes,
    List<Change> changes,
    SortedMap<Integer, List<Change>> shares,
    WriteSet holds,
    @Nullable Certification certification) {}
