package keystone.model.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;

/**
 * How a vertex has labels beside the one in its id, which is called its identifying label.
 *
 * <p>A <em>mark</em> is a hidden property whose value is true. There is one name for each pair of
 * an identifying label, its <em>carrier</em>, and a label. A vertex with the mark has that label,
 * unless it is the carrier itself: then the mark says that the vertex has lost it. Since a name is
 * made before any vertex uses it, the catalog always tells whose vertices can have a label, and a
 * label that no mark names is tested by the id alone. No mark is ever set for a label with a key.
 */
public final class LabelMarks {
  private static final String SEPARATOR = "\0:";

  /**
   * The one hidden property of rows that is no mark. It tells a keyed vertex from an earlier one
   * with its key. Once this name exists, whatever creates such a vertex gives it a number never
   * used before.
   */
  public static final String CREATION_STAMP = SEPARATOR + "created";

  /** Starts the hidden names by which imports remember their files' ids. No row has one. */
  public static final String IMPORTED_IDS = SEPARATOR + "\1";

  private LabelMarks() {}

  /** A mark that has a token. */
  public record Mark(int property, int carrier, String label) {}

  /** The name of a mark. The carrier of vertices that were created without a label is empty. */
  public static String name(String carrier, String label) {
    return SEPARATOR + carrier + SEPARATOR + label;
  }

  public static boolean isMark(String property) {
    return isHidden(property)
        && !property.equals(CREATION_STAMP)
        && !(property.startsWith(IMPORTED_IDS) && property.lastIndexOf(SEPARATOR) == 0);
  }

  /** Whether users neither see a property nor write it. */
  public static boolean isHidden(String property) {
    return property.startsWith(SEPARATOR);
  }

  /** The label that a mark's name ends in. */
  public static String labelOf(String mark) {
    return mark.substring(mark.lastIndexOf(SEPARATOR) + SEPARATOR.length());
  }

  /** The identifying label that a mark's name starts with. */
  public static String carrierOf(String mark) {
    return mark.substring(
        SEPARATOR.length(), Math.max(SEPARATOR.length(), mark.lastIndexOf(SEPARATOR)));
  }

  /** Refuses a name that a user gives to a property, if it would be taken for a mark. */
  public static void requireOrdinary(String property) {
    if (isHidden(property)) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "A property's name cannot start with a null character and a colon");
    }
  }

  /** Every mark that has a token, whether or not a vertex has it now. */
  public static List<Mark> all(Tokens labels, Tokens properties) {
    List<Mark> marks = new ArrayList<>();
    for (int property = 0; property < properties.names().size(); property++) {
      String name = properties.name(property);
      int split = isMark(name) ? name.lastIndexOf(SEPARATOR) : 0;
      int carrier = split == 0 ? Catalog.UNKNOWN : labels.token(carrierOf(name));
      if (carrier != Catalog.UNKNOWN) {
        marks.add(new Mark(property, carrier, labelOf(name)));
      }
    }
    return marks;
  }

  /** The marks by which vertices of other identifying labels can have this one. */
  public static List<Mark> giving(String label, Tokens labels, Tokens properties) {
    return all(labels, properties).stream()
        .filter(mark -> mark.label.equals(label) && mark.carrier != labels.token(label))
        .toList();
  }

  /** The labels of a vertex with this identifying label and this row. */
  public static List<String> labelsOf(int identifying, PropertyMap row, Catalog catalog) {
    List<String> labels = new ArrayList<>(1);
    if (identifying != Catalog.UNLABELLED) {
      labels.add(catalog.labels().name(identifying));
    }
    for (int i = 0; i < row.size(); i++) {
      String name = catalog.properties().name(row.keyAt(i));
      if (isMark(name) && !labels.remove(labelOf(name))) {
        labels.add(labelOf(name));
      }
    }
    return labels;
  }

  /**
   * Which of a new vertex's labels identifies it: the first with a key that no write releases, or
   * with any key, or else the first that has a token, so that a label which has only ever been a
   * second one stays so, or else the first.
   */
  public static String identifying(List<String> labels, Catalog catalog) {
    return labels.stream()
        .filter(label -> hasFirmKey(label, catalog))
        .findFirst()
        .or(() -> labels.stream().filter(label -> hasKey(label, catalog)).findFirst())
        .or(() -> labels.stream().filter(label -> catalog.labels().token(label) >= 0).findFirst())
        .orElse(labels.getFirst());
  }

  public static boolean hasKey(String label, Catalog catalog) {
    return catalog.key(catalog.labels().token(label)) != null;
  }

  /** As {@link #requireNoKey}, for a key that no write releases. */
  public static void requireNoFirmKey(String label, Catalog catalog) {
    if (hasFirmKey(label, catalog)) {
      requireNoKey(label, catalog);
    }
  }

  private static boolean hasFirmKey(String label, Catalog catalog) {
    Catalog.Key key = catalog.key(catalog.labels().token(label));
    return key != null && !key.yieldsToWrites();
  }

  /** Refuses a label that has a key, as one to be added or removed. */
  public static void requireNoKey(String label, Catalog catalog) {
    Catalog.Key key = catalog.key(catalog.labels().token(label));
    if (key != null) {
      throw new KeyInTheWay(
          key,
          ("The label `%s` has a key constraint, and so identifies its nodes. It cannot be added to a node or"
                  + " removed from one, and a node can have only one such label")
              .formatted(label));
    }
  }

  /** The identifying labels whose vertices may have other labels. */
  public static BitSet carriers(Catalog catalog) {
    BitSet carriers = new BitSet();
    all(catalog.labels(), catalog.properties()).forEach(mark -> carriers.set(mark.carrier()));
    return carriers;
  }
}
