package keystone.model.access;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An OpenID Connect provider whose tokens sign clients in.
 *
 * @param jwksUri where its keys are, or null to ask the issuer's discovery document
 * @param roles which values of the roles claim give which roles
 * @param teams likewise. A token's team is that of the first of these that it has
 * @param defaultTeam for a token that has none of them, which is otherwise refused
 */
public record IdentityProvider(
    String name,
    String issuer,
    String audience,
    @Nullable String jwksUri,
    String userClaim,
    String rolesClaim,
    List<Mapping> roles,
    String teamClaim,
    List<Mapping> teams,
    @Nullable String defaultTeam) {
  /** A value of a claim, and the role or team that it gives. */
  public record Mapping(String value, String gives) {
    static Mapping read(ByteReader in) {
      return new Mapping(in.readString(), in.readString());
    }

    void write(ByteWriter out) {
      out.writeString(value);
      out.writeString(gives);
    }
  }

  public List<String> rolesOf(Collection<String> claimed) {
    return given(roles, claimed).distinct().toList();
  }

  public @Nullable String teamOf(Collection<String> claimed) {
    return given(teams, claimed).findFirst().orElse(defaultTeam);
  }

  /** Every team that it can give. */
  public Stream<String> teamNames() {
    return Stream.concat(teams.stream().map(Mapping::gives), Stream.ofNullable(defaultTeam));
  }

  /** This provider once a role has been renamed, or with null dropped. */
  public IdentityProvider replacingRole(String old, @Nullable String now) {
    List<Mapping> kept =
        roles.stream()
            .flatMap(each ->
                each.gives.equals(old)
                    ? Stream.ofNullable(now).map(role -> new Mapping(each.value, role))
                    : Stream.of(each))
            .toList();
    return new IdentityProvider(
        name,
        issuer,
        audience,
        jwksUri,
        userClaim,
        rolesClaim,
        kept,
        teamClaim,
        teams,
        defaultTeam);
  }

  /** As a client gives them. */
  public Map<String, @Nullable Object> settings() {
    Map<String, @Nullable Object> all = new LinkedHashMap<>();
    all.put("issuer", issuer);
    all.put("audience", audience);
    all.put("jwksUri", jwksUri);
    all.put("userClaim", userClaim);
    all.put("rolesClaim", rolesClaim);
    all.put("roles", byValue(roles));
    all.put("teamClaim", teamClaim);
    all.put("teams", byValue(teams));
    all.put("defaultTeam", defaultTeam);
    return all;
  }

  private static Map<String, List<String>> byValue(List<Mapping> mappings) {
    Map<String, List<String>> all = new LinkedHashMap<>();
    mappings.forEach(
        each -> all.computeIfAbsent(each.value, _ -> new ArrayList<>()).add(each.gives));
    return all;
  }

  private static Stream<String> given(List<Mapping> mappings, Collection<String> claimed) {
    return mappings.stream().filter(each -> claimed.contains(each.value)).map(Mapping::gives);
  }

  public static IdentityProvider read(ByteReader in) {
    return new IdentityProvider(
        in.readString(),
        in.readString(),
        in.readString(),
        in.readOptional(ByteReader::readString),
        in.readString(),
        in.readString(),
        in.readList(Mapping::read),
        in.readString(),
        in.readList(Mapping::read),
        in.readOptional(ByteReader::readString));
  }

  public void write(ByteWriter out) {
    out.writeString(name);
    out.writeString(issuer);
    out.writeString(audience);
    out.writeOptional(jwksUri, (text, to) -> to.writeString(text));
    out.writeString(userClaim);
    out.writeString(rolesClaim);
    out.writeList(roles, Mapping::write);
    out.writeString(teamClaim);
    out.writeList(teams, Mapping::write);
    out.writeOptional(defaultTeam, (text, to) -> to.writeString(text));
  }
}
