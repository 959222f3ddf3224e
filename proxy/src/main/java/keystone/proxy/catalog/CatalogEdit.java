package keystone.proxy.catalog;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import keystone.model.catalog.Catalog;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Read;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/**
 * What one schema command or administrative call does to the catalog.
 *
 * @param action for the audit
 * @param precondition what must still be true of the committed catalog, beyond what the directory
 *     checks
 * @param verdicts for a type whose stored times can rule it out, what judges them again at the
 *     commit (E5)
 * @param replaced what it was planned to replace, if anything
 */
public record CatalogEdit(
    List<SessionCommand> changes,
    String action,
    Predicate<Catalog> precondition,
    Map<Integer, Verdict> verdicts,
    @Nullable Object replaced) {

  /** Returns the changes to send in place of the edit's, or throws. */
  public interface Verdict {
    List<SessionCommand> on(BiFunction<ReadSpec, ReadInput, Read> latest);
  }

  public CatalogEdit(SessionCommand change, String action) {
    this(List.of(change), action, _ -> true, Map.of());
  }

  public CatalogEdit(
      List<SessionCommand> changes,
      String action,
      Predicate<Catalog> precondition,
      Map<Integer, Verdict> verdicts) {
    this(changes, action, precondition, verdicts, null);
  }

  /** An edit that a rival's change of the same part of the catalog rules out. */
  public static CatalogEdit replacing(
      Function<Catalog, ? extends @Nullable Object> part,
      Catalog seen,
      List<SessionCommand> changes,
      String action) {
    Object before = part.apply(seen);
    return new CatalogEdit(
        changes, action, catalog -> Objects.equals(part.apply(catalog), before), Map.of(), before);
  }

  public CatalogEdit judgedAgain(int type, Verdict verdict) {
    return new CatalogEdit(changes, action, precondition, Map.of(type, verdict), replaced);
  }

  /** One that its commit brings up to date, and needs no type closed for. */
  public CatalogEdit revised(Verdict revision) {
    return judgedAgain(Catalog.UNKNOWN, revision);
  }

  /** What it does, and to what. Provisional ids are left out, since a replay may give others. */
  List<?> target() {
    return Arrays.asList(changes.getLast().getClass(), replaced);
  }
}
