package keystone.proxy.access;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.User;
import keystone.model.change.Change;
import keystone.model.read.ReadSpec;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/**
 * What a user may do. A transaction's {@link Clearance} holds its reads and changes against this.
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
    return of(user);
  }

  static Rights of(User user) {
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

  void checkWrites(List<Change> changes, Catalog catalog) {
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

  void checkLabel(int label, Catalog catalog) {
    if (labels == null || label == Catalog.UNKNOWN || label >= catalog.labels().names().size()) {
      return;
    }
    if (label == ReadSpec.ANY_LABEL) {
      throw forbidden(
          "touch vertices of every label. Give each node in the pattern one of " + labels);
    }
    checkLabel(catalog.labels().name(label));
  }

  private void checkLabel(String label) {
    if (labels != null && !labels.contains(label)) {
      throw forbidden("touch vertices with the label '" + label + "'");
    }
  }

  /** A name is never freed, and changes others' plans, so a refused write must not make one. */
  void checkNames(SessionCommand.MakeTokens names) {
    names.labels().forEach(this::checkLabel);
    names.types().forEach(this::checkType);
    for (String property : names.properties()) {
      if (LabelMarks.isMark(property)) {
        checkLabel(LabelMarks.carrierOf(property));
        checkMark(property);
      }
    }
  }

  /** Whether a mark makes the plans for a label of this user's read one that is not. */
  boolean isShutOutBy(String carrier, String label) {
    return labels != null && labels.contains(label) && !labels.contains(carrier);
  }

  /** A vertex is reached by its identifying label. Changing another takes the right to that too. */
  private void checkMarks(PropertyMap written, Catalog catalog) {
    for (int i = 0; labels != null && i < written.size(); i++) {
      checkMark(catalog.properties().name(written.keyAt(i)));
    }
  }

  private void checkMark(String name) {
    if (labels != null && LabelMarks.isMark(name) && !labels.contains(LabelMarks.labelOf(name))) {
      throw forbidden("add or remove the label '" + LabelMarks.labelOf(name) + "'");
    }
  }

  void checkType(int type, Catalog catalog) {
    if (types == null || type == Catalog.UNKNOWN) {
      return;
    }
    if (type == ReadSpec.ANY_LABEL) {
      throw forbidden(
          "touch edges of every type, as deleting a vertex does. Give each relationship in a pattern one of "
              + types);
    }
    checkType(catalog.types().name(type));
  }

  private void checkType(String type) {
    if (types != null && !types.contains(type)) {
      throw forbidden("touch edges of the type '" + type + "'");
    }
  }

  private static KeystoneException forbidden(String what) {
    return new KeystoneException(ErrorCode.FORBIDDEN, "This user may not " + what);
  }
}
