package keystone.bulk.mapping;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.mapping.Field.Role;
import keystone.bulk.mapping.Naming.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Decides which ids a column of ends holds. It takes the one reading that the flags, the headers
 * and the schema leave, and refuses if they leave several.
 */
final class EndSpaces {
  /** Where ends are, written {@code LABEL} or {@code LABEL@PROPERTY}. */
  record Target(String label, @Nullable String property) {
    static Target parse(String name) {
      int at = name.lastIndexOf('@');
      return at < 0
          ? new Target(name, null)
          : new Target(name.substring(0, at), name.substring(at + 1));
    }
  }

  /** A column of ends for which neither its flag nor its heading names a property. */
  private record Implied(Header header, Field field, IdSpace space) {}

  private final Labels labels;
  private final List<Layout.Vertices> files;
  private final AtomicLong tableBytesLeft;
  private final Map<Naming, IdSpace> withoutFiles = new LinkedHashMap<>();
  private final Set<List<Object>> checkedHeadings = new HashSet<>();
  private final List<Implied> implied = new ArrayList<>();

  EndSpaces(Labels labels, List<Layout.Vertices> files, AtomicLong tableBytesLeft) {
    this.labels = labels;
    this.files = files;
    this.tableBytesLeft = tableBytesLeft;
  }

  /** The spaces that no file of vertices has. */
  Collection<IdSpace> withoutFiles() {
    return withoutFiles.values();
  }

  /** The id columns of the files of vertices. */
  Stream<Layout.IdColumn> idColumns() {
    return files.stream().flatMap(file -> Stream.ofNullable(file.id()));
  }

  /** The space that a column's ids are in, given the name that its flag or its heading has. */
  IdSpace find(Header header, Field field, String name) {
    boolean marked = field.role() != Role.PROPERTY;
    if (marked && !field.space().equals(name) && Target.parse(field.space()).label.equals(name)) {
      // The heading adds a property to the flag's label.
      return find(header, field, field.space());
    }
    Target target = Target.parse(name);
    if (target.property != null
        && declaredSpace(name) == null
        && spacesOf(name).isEmpty()
        && labels.keyOf(name) == null) {
      return spaceOf(labels.namingBy(target.label, target.property), header, name);
    }
    IdSpace space = infer(header, field, name, marked);
    implied.add(new Implied(header, field, space));
    return space;
  }

  /** Such ends may be ids that an earlier import's files had, and that are no keys. */
  void requireNoEarlierIds() {
    implied.forEach(ends -> requireNoEarlierIds(ends.header, ends.field, ends.space));
  }

  private IdSpace infer(Header header, Field field, String name, boolean marked) {
    IdSpace declared = declaredSpace(name);
    if (declared != null && marked) {
      return declared;
    }
    List<IdSpace> own = spacesOf(name);
    IdSpace ofHeading = marked ? declaredSpace(field.space()) : null;
    if (ofHeading != null && own.contains(ofHeading)) {
      return ofHeading;
    }
    IdSpace space = declared != null ? declared : onlyReading(header, field, name, own);
    Naming usual = declared != null ? labels.usualNaming(name) : space.sharedNaming();
    List<IdSpace> others = usual == null ? List.of() : withOtherIdsFor(usual);
    if (ofHeading != null && others.contains(ofHeading)) {
      return ofHeading;
    }
    if (usual != null && !others.isEmpty()) {
      Naming other = others.getFirst().sharedNaming();
      throw doubt(
          header,
          field,
          List.of(
              usual,
              other != null ? other : new Naming(Kind.LOCAL, name, others.getFirst().name())));
    }
    if (checkedHeadings.add(List.of(space, field.name()))) {
      requireFittingHeading(header, field, name, space);
    }
    return space;
  }

  /** Whether different files give ids like this space's different types. */
  boolean hasIdsOfBothKinds(IdSpace space) {
    return fileSpaces()
            .filter(other -> !other.rowsNameLabels() && other.namings().equals(space.namings()))
            .map(IdSpace::idType)
            .distinct()
            .count()
        > 1;
  }

  private Stream<IdSpace> fileSpaces() {
    return idColumns().map(Layout.IdColumn::space).distinct();
  }

  private List<IdSpace> spacesOf(String label) {
    return fileSpaces().filter(space -> space.isOnlyOf(label)).toList();
  }

  /** Those in which an {@code :ID} column gives other ids to rows that may have these too. */
  private List<IdSpace> withOtherIdsFor(Naming naming) {
    return files.stream()
        .filter(file ->
            file.idChoice() == Layout.IdChoice.HEADING
                && (file.label().isEmpty() || file.label().equals(naming.label()))
                && !naming.name().equals(file.idProperty())
                && file.possibleKeys().contains(naming.name()))
        .map(file -> Objects.requireNonNull(file.id()).space())
        .toList();
  }

  /** The one that an {@code :ID} heading gives this name, or null. */
  private @Nullable IdSpace declaredSpace(String name) {
    return files.stream()
        .filter(file -> file.idChoice() == Layout.IdChoice.HEADING)
        .map(file -> Objects.requireNonNull(file.id()).space())
        .filter(space -> space.name().equals(name))
        .findAny()
        .orElse(null);
  }

  private IdSpace onlyReading(Header header, Field field, String label, List<IdSpace> own) {
    Set<Naming> readings = new HashSet<>();
    own.forEach(space -> readings.addAll(space.namings()));
    Naming usual = labels.usualNaming(label);
    if (usual != null) {
      readings.add(usual);
    } else if (files.stream()
        .filter(file -> file.id() != null && own.contains(file.id().space()))
        .allMatch(file -> file.idChoice() == Layout.IdChoice.IMPORT)) {
      readings.addAll(labels.uniqueNamings(label));
    }
    if (readings.size() > 1) {
      throw doubt(header, field, readings);
    }
    return own.isEmpty()
        ? spaceOf(readings.stream().findAny().orElse(null), header, label)
        : own.getFirst();
  }

  private IdSpace spaceOf(@Nullable Naming naming, Header header, String name) {
    if (naming == null) {
      throw header.failure(
          name.isEmpty()
              ? "its ends are in the default id space, which no file of vertices has. Name their"
                  + " labels, as in :START_ID(Account)"
              : "its ends are in "
                  + name
                  + ", which is neither a label or id space of these"
                  + " files, nor a label with a key or such a unique constraint in the cluster");
    }
    return spacesOf(naming.label()).stream()
        .filter(space -> naming.equals(space.sharedNaming()))
        .findFirst()
        .orElseGet(() -> withoutFiles.computeIfAbsent(naming, _ -> newSpace(name, naming)));
  }

  private IdSpace newSpace(String name, Naming naming) {
    IdSpace space = new IdSpace(name, ScalarType.INTEGER_OR_TEXT, tableBytesLeft);
    space.addFile(naming);
    return space;
  }

  private void requireNoEarlierIds(Header header, Field field, IdSpace space) {
    Naming used = space.sharedNaming();
    IdHeading earlier = used == null ? null : labels.otherIdsThan(used).orElse(null);
    if (used != null && earlier != null) {
      throw header.failure(
          "cannot tell what the ends in %s are, since an earlier import gave %s the ids of %s. If they are values of %s, %s in place of the label. Ids that are neither keys nor unique name vertices only in those vertices' own import"
              .formatted(
                  BadCell.quote(field.heading()),
                  used.label(),
                  earlier,
                  used.name(),
                  howToChoose(used)));
    }
  }

  /** Small integers fit any column of ids, so a wrong one would go unnoticed. */
  private void requireFittingHeading(Header header, Field field, String name, IdSpace space) {
    Set<Naming> namings = space.namings();
    Naming used = namings.size() == 1 ? namings.iterator().next() : null;
    String label = used == null ? name : used.label();
    String property =
        files.stream()
            .filter(file -> file.id() != null && file.id().space().equals(space))
            .map(file -> Objects.requireNonNullElse(file.idProperty(), ""))
            .findFirst()
            .orElseGet(() -> Objects.requireNonNull(used).name());
    Naming usual = used != null ? used : new Naming(Kind.LOCAL, label, space.name());
    EndHeading heading = new EndHeading(field.name(), label);
    Stream.concat(
            Stream.ofNullable(labels.usualNaming(label)), labels.uniqueNamings(label).stream())
        .filter(other -> heading.prefersUnique(other.name(), property))
        .findFirst()
        .ifPresent(other -> {
          throw doubt(header, field, List.of(usual, other));
        });
    files.stream()
        .filter(file ->
            file.label().equals(label)
                || file.moreLabels().contains(label)
                || (file.id() != null && file.id().space().equals(space)))
        .flatMap(file -> file.cells().properties().stream())
        .map(Layout.Property::name)
        .distinct()
        .filter(other -> heading.prefersOther(other, property))
        .findFirst()
        .or(() -> labels.storedProperty(label, other -> heading.prefersOther(other, property)))
        .ifPresent(other -> {
          throw header.failure(
              "%s is named after the property %s of %s, but ends there are found by %s. If it holds those, %s. To go by %s, make that the key, or give it a unique constraint and write %s@%s"
                  .formatted(
                      BadCell.quote(field.heading()),
                      other,
                      label,
                      usual,
                      howToChoose(usual),
                      other,
                      label,
                      other));
        });
  }

  private static BulkException doubt(Header header, Field field, Collection<Naming> readings) {
    Set<String> choices = new TreeSet<>();
    readings.forEach(naming -> choices.add(howToChoose(naming)));
    return header.failure(
        "cannot tell by which property the ends in %s are found. In place of the label, %s"
            .formatted(BadCell.quote(field.heading()), String.join(", or ", choices)));
  }

  private static String howToChoose(Naming naming) {
    return naming.kind() == Kind.LOCAL
        ? "head the ends :START_ID(%1$s) and :END_ID(%1$s)".formatted(naming.name())
        : "write " + naming;
  }
}
