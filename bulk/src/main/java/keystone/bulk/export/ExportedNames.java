package keystone.bulk.export;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import keystone.bulk.BulkException;
import keystone.bulk.mapping.Headings;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.NameLimits;
import keystone.model.catalog.Team;

/**
 * The names that an import of an export will have to make. Release 0.1.0 stored longer ones, and
 * more, than may be made now. Any thread.
 */
final class ExportedNames {
  final Set<String> labels = ConcurrentHashMap.newKeySet();
  final Set<String> types = ConcurrentHashMap.newKeySet();
  private final Set<String> properties = ConcurrentHashMap.newKeySet();

  /** A property's heading, as {@link Headings#of} makes it. */
  String heading(String property, String suffix) {
    properties.add(property);
    return Headings.of(property, suffix);
  }

  void requireImportable() {
    try {
      NameLimits.admit(
          Catalog.EMPTY,
          Team.NOBODY,
          List.copyOf(labels),
          List.copyOf(types),
          List.copyOf(properties),
          false);
    } catch (KeystoneException e) {
      throw new BulkException(
          "import would refuse this graph's names. " + e.getMessage() + ". Rename them.", e);
    }
  }

  void clear() {
    List.of(labels, types, properties).forEach(Set::clear);
  }
}
