package dev.twinlane.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The modules depend one way, as docs/architecture.md describes. */
class ModulesTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.twinlane");

  @Test
  void noModulesFormACycle() {
    slices().matching("dev.twinlane.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          api, ''
          io, ''
          examples, api
          host, io
          fakes, io
          log, io
          state, io
          wire, api io
          output, io
          feed, api io wire adapter
          market, api io wire feed
          exchange, api io wire market server
          fixvenue, api io wire market server exchange output host
          engine, api io wire state
          harness, api io wire state engine
          trail, api io wire log
          adapter, api
          gateway, api io wire log adapter feed
          node, api io wire state engine log trail adapter gateway feed
          server, api io wire state engine log trail adapter gateway feed node host
          admin, api io wire state engine log trail adapter gateway feed node host server output
          desk, api io wire state engine log trail adapter gateway feed node host server admin output
          replay, api io wire state engine log output exchange
          backtest, api io wire state engine output market exchange
          """)
  void aModuleUsesOnlyThoseBeneathIt(String module, String beneath) {
    noClasses()
        .that()
        .resideInAnyPackage(packages(module))
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.twinlane..")
                .and(resideOutsideOfPackages(packages(module + " " + beneath))))
        .check(CLASSES);
  }

  @Test
  void theCommandDependsOnNeitherTheSimulatedExchangeNorTheTestRigs() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("cli"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages("exchange fixvenue fakes sim lab evidence bench"))
        .check(CLASSES);
  }

  @Test
  void protocolLogicReachesTheWorldOnlyThroughItsEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("log node wire gateway feed"))
        .and()
        .doNotHaveSimpleName("WorkerHooks") // the simulator overrides its use of the clock
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.channels..", "java.nio.file..", "io.netty..")
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(Thread.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }

  private static String[] packages(String modules) {
    return Arrays.stream(modules.strip().split(" "))
        .map(module -> "dev.twinlane." + module + "..")
        .toArray(String[]::new);
  }
}
