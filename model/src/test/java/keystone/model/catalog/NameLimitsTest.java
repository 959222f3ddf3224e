package keystone.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.junit.jupiter.api.Test;

final class NameLimitsTest {
  private static final Team TEAM = Team.withDefaults(1, "a");

  @Test
  void aLongNameCountsAsSeveralAndAVeryLongOneIsRefused() {
    assertThat(admit(List.of(), TEAM, List.of("a", "a", "b".repeat(65), "語".repeat(256)), false))
        .isEqualTo(1 + 2 + 12);
    assertThatThrownBy(() -> admit(List.of(), TEAM, List.of("x".repeat(257)), false))
        .hasMessageContaining("at most 256 characters");
  }

  @Test
  void aNameThatExistsIsFreeWhateverItsLength() {
    List<String> stored = List.of("x".repeat(16_000));
    assertThat(admit(stored, TEAM.withNamesUsed(1_000_000), stored, true)).isZero();
  }

  @Test
  void keysOfMapsLeaveHalfOfEachLimit() {
    Team half = TEAM.withNamesUsed(Team.DEFAULT_NAMES / 2);
    assertThatThrownBy(() -> admit(List.of(), half, List.of("k"), true))
        .hasMessageContainingAll("The team a", "Keys of maps");
    assertThat(admit(List.of(), half, names(1000), false)).isEqualTo(1000);
    assertThatThrownBy(() -> admit(List.of(), half, names(1001), false))
        .hasMessageContaining("at most 2000 names");

    List<String> many = names(NameLimits.MAX_NAMES / 2);
    assertThatThrownBy(() -> admit(many, Team.NOBODY, List.of("k"), true))
        .hasMessageContaining("A database");
    assertThat(admit(many, Team.NOBODY, List.of("k"), false)).isOne();
  }

  @Test
  void aTeamInFormat1GetsTheDefaultQuota() {
    Team old = Team.read(new ByteReader(HexFormat.of().parseHex("07016164010203")));
    assertThat(old)
        .isEqualTo(new Team(7, "a", 100, 1, 2, 3, Team.DEFAULT_NAMES, 0, Isolation.SNAPSHOT));
    ByteWriter out = new ByteWriter();
    old.withNamesUsed(5).write(out);
    assertThat(Team.read(new ByteReader(out.toArray()))).isEqualTo(old.withNamesUsed(5));
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(i -> "name" + i).toList();
  }

  private static int admit(List<String> stored, Team team, List<String> wanted, boolean fromMap) {
    Catalog catalog =
        Catalog.ofSchema(
            1,
            Tokens.EMPTY,
            Tokens.EMPTY,
            new Tokens(stored),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    return NameLimits.admit(catalog, team, List.of(), List.of(), wanted, fromMap);
  }
}
