package keystone.proxy.access;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.User;
import keystone.model.change.Change;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import org.jspecify.annotations.Nullable;

/**
 * What one statement may do. Every read and every change is checked where it leaves for the storage
 * nodes, so no plan can get around it. A read that could return something forbidden is refused
 * whole, whether or not it would; no result is ever trimmed.
 *
 * @param labels the only ones allowed, or null for all
 * @param types the only ones allowed, or null for all
 */
public record Rights(User.Role role, @Nullable List<String> labels, @Nullable List<String> types) {
  public static final Rights ALL = new Rights(User.Role.ADMIN, null, null);

  /** Throws if the identity no longer holds, which makes drivers sign in again. */
  public static Rights of(Identity identity, Catalog catalog) {
    if (catalog.users().isEmpty() && identity.equals(Identity.ANONYMOUS)) {
      return ALL;
    }
    User user = catalog.user(identity.user());
    if (user == null || !Identity.of(user).equals(identity)) {
      throw new KeystoneException(
          ErrorCode.SIGN_IN_EXPIRED, "The users have changed since this connection signed in");
    }
    return new Rights(user.role(), user.labels(), user.types());
  }

  public boolean isAdmin() {
    return role == User.Role.ADMIN;
  }

  public void require(User.Role needed, String what) {
    if (role.compareTo(needed) < 0) {
      throw forbidden(what);
    }
  }

  public void checkRead(ReadSpec spec, ReadInput input, Catalog catalog) {
    if (labels == null && types == null) {
      return;
    }
    for (int row = 0; row < input.size(); row++) {
      checkLabel(input.vertices().label(row), catalog);
    }
    switch (spec) {
      case ReadSpec.Fetch _ -> {}
      case ReadSpec.Scan scan -> checkLabel(scan.label(), catalog);
      case ReadSpec.Expand expand -> checkExpand(expand, input, catalog);
      case ReadSpec.EdgeScan scan -> {
        checkType(scan.type(), catalog);
        checkLabel(ReadSpec.ANY_LABEL, catalog);
      }
    }
  }

  public void checkWrites(List<Change> changes, Catalog catalog) {
    require(User.Role.WRITE, "write");
    if (labels == null && types == null) {
      return;
    }
    for (Change change : changes) {
      checkLabel(change.vertex().label(), catalog);
      if (change instanceof Change.EdgeChange edge) {
        checkType(edge.type(), catalog);

      } else if (change instanceof Change.PutVertex put
          && put.vertex().label() < Catalog.FIRST_INTERNAL_LABEL) {
        checkMarks(put.properties(), catalog);
      } else if (change instanceof Change.PatchVertex patch) {
        checkMarks(patch.patch(), catalog);
      }
    }
  }

  private void checkExpand(ReadSpec.Expand expand, ReadInput input, Catalog catalog) {
    if (expand.types().length == 0) {
      checkType(ReadSpec.ANY_LABEL, catalog);
    }
    for (int type : expand.types()) {
      checkType(type, catalog);
    }
    // Given far ends came from reads that were checked, and a bare count names none.
    boolean findsFarEnds =
        expand.projection().vertices() && expand.farEnds() == null && input.partners() == null;
    if (findsFarEnds || expand.farLabel() != ReadSpec.ANY_LABEL) {
      checkLabel(expand.farLabel(), catalog);
    }
  }

  public void checkLabel(int label, Catalog catalog) {
    // A label without a name is the system's own, or comes from an element id that nothing has.
    if (labels == null || label == Catalog.UNKNOWN || label >= catalog.labels().names().size()) {
      return;
    }
    if (label == ReadSpec.ANY_LABEL) {
      throw forbidden(
          "touch vertices of every label. Give each node in the pattern one of " + labels);
    }
    if (!labels.contains(catalog.labels().name(label))) {
      throw forbidden("touch vertices with the label '" + catalog.labels().name(label) + "'");
    }
  }

  /** A vertex is reached by its identifying label. Changing another takes the right to that too. */
  private void checkMarks(PropertyMap written, Catalog catalog) {
    for (int i = 0; labels != null && i < written.size(); i++) {
      String name = catalog.properties().name(written.keyAt(i));
      if (LabelMarks.isMark(name) && !labels.contains(LabelMarks.labelOf(name))) {
        throw forbidden("add or remove the label '" + LabelMarks.labelOf(name) + "'");
      }
    }
  }

  private void checkType(int type, Catalog catalog) {
    if (types == null || type == Catalog.UNKNOWN) {
      return;
    }
    if (type == ReadSpec.ANY_LABEL) {
      throw forbidden(
          "touch edges of every type, as deleting a vertex does. Give each relationship in a pattern one of "
              + types);
    }
    if (!types.contains(catalog.types().name(type))) {
      throw forbidden("touch edges of the type '" + catalog.types().name(type) + "'");
    }
  }

  private static KeystoneException forbidden(String what) {
    return new KeystoneException(ErrorCode.FORBIDDEN, "This user may not " + what);
  }
}
