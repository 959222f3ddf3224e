package keystone.proxy.access;

import static keystone.proxy.access.Settings.invalid;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Action;
import keystone.model.access.IdentityProvider;
import keystone.model.access.IdentityProvider.Mapping;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import keystone.query.graph.Policies;
import keystone.wire.directory.AccountChange;
import org.jspecify.annotations.Nullable;

/** An administrator's changes of identity providers and audit rules. */
public record PolicyChanges(AccountEdit.Holder edits) implements Policies {
  private static final int MAX_MAPPINGS = 10_000;
  private static final List<String> AUDIT_SETTINGS =
      List.of("label", "type", "property", "reads", "writes");

  @Override
  public AccessPolicy current() {
    return edits.accounts().access();
  }

  @Override
  public void setProvider(String name, Map<?, ?> settings) {
    if (edits.accounts().users().isEmpty()) {
      throw invalid("Create the first user, which turns sign-in on, before an identity provider");
    }
    if (Settings.text(name, "A provider's name", 1).contains("/")) {
      throw invalid("A provider's name cannot contain a slash");
    }
    IdentityProvider old = current().provider(name);
    IdentityProvider base =
        old != null
            ? old
            : new IdentityProvider(
                name, "", "", null, "sub", "groups", List.of(), "groups", List.of(), null);
    Map<Object, @Nullable Object> all = new HashMap<>(base.settings());
    Settings.requireKnown(settings, List.copyOf(base.settings().keySet()), "A provider's");
    all.putAll(settings);
    IdentityProvider provider =
        new IdentityProvider(
            name,
            url(all, "issuer"),
            text(all, "audience"),
            all.get("jwksUri") == null ? null : url(all, "jwksUri"),
            text(all, "userClaim"),
            text(all, "rolesClaim"),
            mappings(all, "roles"),
            text(all, "teamClaim"),
            mappings(all, "teams"),
            all.get("defaultTeam") == null ? null : text(all, "defaultTeam"));
    provider
        .roles()
        .forEach(
            each -> Settings.exists(current().role(each.gives()), "role", each.gives(), false));
    if (provider.teamNames().findAny().isEmpty()) {
      throw invalid("A provider needs teams or a defaultTeam");
    }
    edits.hold(
        List.of("setProvider", name, settings),
        () ->
            new AccountEdit(
                new AccountChange.ReplaceProvider(name, old, provider),
                "set the identity provider " + name + " to " + provider.settings()));
  }

  @Override
  public void dropProvider(String name) {
    IdentityProvider old = current().provider(name);
    Settings.exists(old, "identity provider", name, false);
    edits.hold(
        List.of("dropProvider", name),
        () ->
            new AccountEdit(
                new AccountChange.ReplaceProvider(name, old, null),
                "dropped the identity provider " + name));
  }

  @Override
  public void setAudit(Map<?, ?> settings) {
    Settings.requireKnown(settings, AUDIT_SETTINGS, "An audit rule's");
    boolean onLabel = settings.get("label") != null;
    if (onLabel == (settings.get("type") != null)) {
      throw invalid("An audit rule has either a label or a type. '*' stands for all");
    }
    for (Action action : List.of(Action.READ, Action.WRITE)) {
      Privilege rule =
          new Privilege(
              action,
              onLabel ? Target.NODE : Target.RELATIONSHIP,
              nameOrAll(settings, onLabel ? "label" : "type"),
              nameOrAll(settings, "property"));
      String kind = action == Action.READ ? "reads" : "writes";
      boolean logs = Settings.flag(settings, kind, true);
      edits.hold(
          List.of(rule, logs),
          () ->
              new AccountEdit(
                  new AccountChange.SetAudited(rule, logs),
                  "turned the audit of %s of %s %s"
                      .formatted(kind, AuditTrail.subjectOf(rule), logs ? "on" : "off")));
    }
  }

  private static @Nullable String nameOrAll(Map<?, ?> settings, String key) {
    return settings.get(key) == null || "*".equals(settings.get(key)) ? null : text(settings, key);
  }

  private static String text(Map<?, ?> settings, String key) {
    return Settings.text(settings.get(key), key, 1);
  }

  private static String url(Map<?, ?> settings, String key) {
    if (!TokenSource.isSafe(text(settings, key))) {
      throw invalid(key + " must be an https URL, or an http one on loopback");
    }
    return text(settings, key);
  }

  /** In the order of the claim's values, since a map from a driver has none of its own. */
  private static List<Mapping> mappings(Map<?, ?> settings, String key) {
    if (!(settings.get(key) instanceof Map<?, ?> given)) {
      throw invalid(key + " must be a map from a claim's values to names, or to lists of them");
    }
    List<Mapping> all = new ArrayList<>();
    given.forEach((value, names) -> {
      for (Object name : names instanceof List<?> list ? list : Collections.singletonList(names)) {
        if (all.size() == MAX_MAPPINGS) {
          throw new KeystoneException(
              ErrorCode.LIMIT_EXCEEDED,
              key + " may give at most " + MAX_MAPPINGS + " names in all");
        }
        all.add(
            new Mapping(
                Settings.text(value, "A claim's value", 1),
                Settings.text(name, "A name in " + key, 1)));
      }
    });
    all.sort(Comparator.comparing(Mapping::value));
    return List.copyOf(all);
  }
}
