package keystone.query.execution;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;

/**
 * Where a running statement or its plan looks up labels, types and the names of properties.
 *
 * <p>That the catalog lacks a name says that no element has it. A rival can change that, and no
 * read stands for it. So each such answer is reported here, and ends the transaction's blindness.
 * {@code ArchitectureTest} keeps the planner and the executor from asking the catalog themselves.
 */
public final class NameLookup {
  private final Catalog catalog;
  private final Runnable onAbsence;

  /** Takes what to do whenever an answer rests on what the catalog lacks. */
  public NameLookup(Catalog catalog, Runnable onAbsence) {
    this.catalog = catalog;
    this.onAbsence = onAbsence;
  }

  /** Its token, or {@link Catalog#UNKNOWN}. */
  public int label(String name) {
    return reported(catalog.labels().token(name));
  }

  /** Its token, or {@link Catalog#UNKNOWN}. */
  public int type(String name) {
    return reported(catalog.types().token(name));
  }

  /** Its token, or {@link Catalog#UNKNOWN}. */
  public int property(String name) {
    return reported(catalog.properties().token(name));
  }

  /** Whether a label has this token, which came from an id that the client gave. */
  public boolean isLabel(int token) {
    return reported(token < catalog.labels().names().size() ? token : Catalog.UNKNOWN)
        != Catalog.UNKNOWN;
  }

  /** The same for a type. */
  public boolean isType(int token) {
    return reported(token < catalog.types().names().size() ? token : Catalog.UNKNOWN)
        != Catalog.UNKNOWN;
  }

  /** Every type's token, which also says that there is no other. */
  public IntStream allTypes() {
    onAbsence.run();
    return IntStream.range(0, catalog.types().names().size());
  }

  /** Every mark, which also says that there is no other. */
  public List<LabelMarks.Mark> marks() {
    onAbsence.run();
    return LabelMarks.all(catalog.labels(), catalog.properties());
  }

  /** Gives no answer yet. The name is looked up when an element is asked for it. */
  public PropertyName propertyForLater(String name) {
    return new PropertyName(name, catalog.properties().token(name));
  }

  private int reported(int token) {
    if (token == Catalog.UNKNOWN) {
      onAbsence.run();
    }
    return token;
  }
}
