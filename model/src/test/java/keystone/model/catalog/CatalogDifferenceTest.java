package keystone.model.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Role;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class CatalogDifferenceTest {
  private final Random random = new Random(1);

  @Test
  void anyCatalogIsRebuiltFromAnyOther() {
    List<Catalog> catalogs = history(120);
    for (int i = 0; i < 300; i++) {
      Catalog base = decoded(catalogs.get(random.nextInt(catalogs.size())));
      Catalog target = catalogs.get(random.nextInt(catalogs.size()));
      assertThat(bytes(CatalogDifference.between(base, target).applyTo(base)))
          .isEqualTo(bytes(target));
    }
  }

  @Test
  void stepsLeadOnFromEveryCatalogOnTheirWay() {
    List<Catalog> catalogs = history(120);
    CatalogUpdate update = sent(trailOf(catalogs).between(10, catalogs.get(99)));

    assertThat(update).isInstanceOf(CatalogUpdate.Steps.class);
    for (Catalog known : catalogs.subList(9, 100)) {
      assertThat(bytes(update.applyTo(decoded(known)))).isEqualTo(bytes(catalogs.get(99)));
    }
    assertThatThrownBy(() -> update.applyTo(catalogs.get(8))).isInstanceOf(FormatException.class);
  }

  @Test
  void aTrailWithAGapGivesTheWholeCatalog() {
    List<Catalog> catalogs = history(10);
    CatalogTrail trail = trailOf(catalogs.subList(0, 4));
    trail.add(CatalogDifference.between(catalogs.get(5), catalogs.get(6)));

    assertThat(trail.between(2, catalogs.get(6))).isInstanceOf(CatalogUpdate.Whole.class);
    assertThat(trail.between(6, catalogs.get(7))).isInstanceOf(CatalogUpdate.Whole.class);
    assertThat(trail.between(6, catalogs.get(6))).isInstanceOf(CatalogUpdate.Steps.class);
    assertThat(trail.between(7, catalogs.get(6))).isNull();
  }

  @Test
  void aWholeCatalogComesToShareWhatHasNotChanged() {
    Catalog known = decoded(history(1).getFirst());
    Role role = known.access().roles().get(200);
    Catalog later =
        catalog(
            2,
            known.properties().with(List.of("more")),
            known.indexes(),
            known.users(),
            known.access().withRole(role.name(), role.with(privilege(-1), false, true)));

    Catalog taken = sent(new CatalogUpdate.Whole(later)).applyTo(known);

    assertThat(taken.properties().name(7)).isSameAs(known.properties().name(7));
    assertThat(taken.users()).isSameAs(known.users());
    assertThat(taken.access().roles().get(100)).isSameAs(known.access().roles().get(100));
    assertThat(taken.access().roles().get(200).granted().getFirst())
        .isSameAs(role.granted().getFirst());
    assertThat(CatalogDifference.between(known, later).sizeBytes()).isLessThan(150);
  }

  @Test
  void tokensSeeNoNameOfThoseThatContinueThem() {
    Tokens first = new Tokens(List.of("a", "b"));
    Tokens one = first.with(List.of("c", "d"));
    Tokens other = first.with(List.of("c", "e"));

    assertThat(first.token("c")).isEqualTo(Catalog.UNKNOWN);
    assertThat(one.token("e")).isEqualTo(Catalog.UNKNOWN);
    assertThat(other.names()).containsExactly("a", "b", "c", "e");
    assertThat(first.with(List.of("c")).token("d")).isEqualTo(Catalog.UNKNOWN);
    assertThatThrownBy(() -> first.name(2)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void aListThatIsChangedAgainAndAgainStaysRight() {
    ListDifference<Integer> numbers =
        ListDifference.byKey(n -> n, ByteReader::readVarInt, (n, out) -> out.writeVarInt(n));
    List<Integer> plain = IntStream.range(0, 1_000).boxed().toList();
    List<Integer> shared = plain;
    for (int round = 0; round < 1_000; round++) {
      List<Integer> next = changed(plain, n -> n % 2_000);
      ByteWriter out = new ByteWriter();
      numbers.write(next, plain, out);
      shared = numbers.read(shared, new ByteReader(out.toArray()));
      plain = next;
      assertThat(shared.equals(plain) && List.copyOf(shared).equals(plain)).isTrue();
    }
  }

  /** Catalogs of the versions from 1 on. */
  private List<Catalog> history(int count) {
    Tokens names = new Tokens(IntStream.range(0, 300).mapToObj(i -> "name" + i).toList());
    List<Index> indexes = List.of();
    List<User> users = IntStream.range(0, 300).mapToObj(CatalogDifferenceTest::user).toList();
    AccessPolicy access = AccessPolicy.INITIAL;
    for (int i = 0; i < 300; i++) {
      access = access.withRole("r" + i, new Role("r" + i, List.of(privilege(i)), List.of()));
    }
    List<Catalog> catalogs = new ArrayList<>();
    for (int version = 1; version <= count; version++) {
      catalogs.add(catalog(version, names, indexes, users, access));
      names = names.with(List.of("name" + random.nextInt(600)));
      indexes = changed(indexes, n -> new Index(n, "index" + n % 5, false, 0, List.of(0), n % 100));
      users = changed(users, CatalogDifferenceTest::user);
      Role role = access.roles().get(random.nextInt(access.roles().size()));
      access =
          access.withRole(
              role.name(),
              switch (random.nextInt(3)) {
                case 0 -> null;
                case 1 -> role.named("renamed" + version);
                default ->
                    new Role(
                        role.name(),
                        changed(role.granted(), CatalogDifferenceTest::privilege),
                        changed(role.denied(), CatalogDifferenceTest::privilege));
              });
    }
    return catalogs;
  }

  private <T> List<T> changed(List<T> items, IntFunction<T> make) {
    List<T> changed = new ArrayList<>(items);
    for (int left = random.nextInt(6); left > 0; left--) {
      if (changed.isEmpty() || random.nextBoolean()) {
        changed.add(random.nextInt(changed.size() + 1), make.apply(random.nextInt(1 << 20)));
      } else {
        changed.remove(random.nextInt(changed.size()));
      }
    }
    return changed;
  }

  private static CatalogTrail trailOf(List<Catalog> catalogs) {
    CatalogTrail trail = new CatalogTrail();
    for (int i = 1; i < catalogs.size(); i++) {
      trail.add(CatalogDifference.between(catalogs.get(i - 1), catalogs.get(i)));
    }
    return trail;
  }

  private static Catalog catalog(
      long version, Tokens names, List<Index> indexes, List<User> users, AccessPolicy access) {
    int number = (int) version / 7;
    return new Catalog(
        version,
        number,
        Catalog.EMPTY.labels(),
        Tokens.EMPTY,
        names,
        List.of(new Catalog.Key("key", 0, number)),
        List.of(new TimeProperty(0, number)),
        List.of(new Catalog.Fence(1, new int[] {number}, new int[0])),
        indexes,
        List.of(),
        users,
        List.of(Team.withDefaults(1, "team").withNamesUsed(number)),
        number,
        number,
        List.of(),
        FenceHistory.NONE,
        Feed.OFF,
        access,
        List.of(new FormerKey(0, number)));
  }

  private static User user(int number) {
    return new User("user" + number % 400, "team", "hash" + number, List.of(Role.READ));
  }

  private static Privilege privilege(int number) {
    return new Privilege(Action.READ, Privilege.Target.NODE, "Label", "property" + number);
  }

  private static CatalogUpdate sent(@Nullable CatalogUpdate update) {
    ByteWriter out = new ByteWriter();
    CatalogUpdate.write(update, out);
    return requireNonNull(CatalogUpdate.read(new ByteReader(out.toArray())));
  }

  private static Catalog decoded(Catalog catalog) {
    return Catalog.read(new ByteReader(bytes(catalog)));
  }

  private static byte[] bytes(Catalog catalog) {
    ByteWriter out = new ByteWriter();
    catalog.write(out);
    return out.toArray();
  }
}
