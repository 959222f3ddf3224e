package keystone.acceptance;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import org.junit.jupiter.api.Test;

/** Holds the layout to what the architecture page says. */
final class ArchitectureTest {
  private static final int MOST_FILES_IN_A_CYCLE = 8;
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("keystone");

  @Test
  void eachLayerKnowsOnlyWhatItShould() {
    Map.of(
            "keystone.query..",
                new String[] {
                  "keystone.wire..", "keystone.store..", "keystone.directory..", "io.netty.."
                },
            "keystone.store..",
                new String[] {
                  "keystone.wire",
                  "keystone.wire.netty..",
                  "keystone.wire.directory..",
                  "keystone.directory..",
                  "keystone.node..",
                  "io.netty.."
                },
            "keystone.proxy..",
                new String[] {"keystone.store..", "keystone.node..", "keystone.blob.."},
            "keystone.node..",
                new String[] {"keystone.query..", "keystone.cypher..", "keystone.proxy.."})
        .forEach((layer, forbidden) ->
            noClasses()
                .that()
                .resideInAPackage(layer)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbidden)
                .check(PRODUCT));
  }

  /**
   * A call of a procedure ends blindness by itself. The classes that are left out give no answer
   * about a vertex or an edge, or serve only procedures.
   */
  @Test
  void aStatementLooksNamesUpOnlyWhereAbsenceEndsBlindness() {
    noClasses()
        .that()
        .resideInAPackage("keystone.query..")
        .and()
        .resideOutsideOfPackages("..procedure..", "..gds..", "..fulltext..")
        .and()
        .haveNameNotMatching(
            ".*[.](NameLookup|CreationStamps|UnknownName|SchemaStatement|LabelScan)")
        .should()
        .accessTargetWhere(
            targetOwner(type(Tokens.class))
                .and(target(name("token")))
                .or(targetOwner(type(LabelMarks.class)).and(target(nameMatching("all|giving")))))
        .check(PRODUCT);
  }

  @Test
  void theProxysPackagesFormNoCycle() {
    slices().matching("keystone.proxy.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void noFilesOfTheProxyFormALargeCycle() {
    Map<String, Set<String>> reach = new TreeMap<>();
    for (JavaClass type : PRODUCT.that(resideInAPackage("keystone.proxy.."))) {
      Set<String> used = reach.computeIfAbsent(fileOf(type), _ -> new HashSet<>());
      type.getDirectDependenciesFromSelf()
          .forEach(use -> used.add(fileOf(use.getTargetClass().getBaseComponentType())));
    }
    assertThat(reach).containsKey("keystone.proxy.attempt.Attempt");
    // Warshall's transitive closure.
    reach.forEach((via, onward) ->
        reach.values().stream()
            .filter(used -> used.contains(via))
            .forEach(used -> used.addAll(Set.copyOf(onward))));
    reach.forEach((file, used) ->
        assertThat(used)
            .filteredOn(other -> reach.getOrDefault(other, Set.of()).contains(file))
            .hasSizeLessThanOrEqualTo(MOST_FILES_IN_A_CYCLE));
  }

  private static String fileOf(JavaClass type) {
    return type.getEnclosingClass().map(ArchitectureTest::fileOf).orElse(type.getName());
  }

  @Test
  void coresTakeTimeAndRandomnessFromTheirLoop() {
    noClasses()
        .that()
        .resideInAnyPackage("keystone.node..", "keystone.proxy..", "keystone.directory..")
        .and()
        .resideOutsideOfPackages("..raft..", "..bolt..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(ThreadLocalRandom.class, "current")
        .check(PRODUCT);
  }
}
