package keystone.proxy.access;

import static keystone.proxy.access.Rights.forbidden;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import keystone.model.catalog.Catalog;

/** All that some of a transaction's work has relied on its user's rights for. */
final class Reliance {
  /** Takes what a refusal says that the user may not do. */
  record Need(String what, Predicate<Rights> isMet) {}

  final Touched read = new Touched();
  final Touched written = new Touched();
  final Map<Object, Need> needs = new LinkedHashMap<>(0);

  /** Throws unless other rights allow all of it that the former did. */
  void requireKept(Rights former, Rights current, Catalog catalog) {
    for (Need need : needs.values()) {
      if (!need.isMet.test(current)) {
        throw forbidden(need.what);
      }
    }
    read.lost(former, current, Rights.READS, catalog)
        .ifPresent(element -> {
          throw forbidden("read " + element + " as it could when the transaction did");
        });
    written
        .lost(former, current, Rights.WRITES, catalog)
        .ifPresent(element -> {
          throw forbidden("write " + element + " as it could when the transaction did");
        });
  }

  void addAll(Reliance other) {
    needs.putAll(other.needs);
    read.addAll(other.read);
    written.addAll(other.written);
  }

  void clear() {
    needs.clear();
    read.clear();
    written.clear();
  }
}
