package dev.twinlane.cli.fleet;

import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that may attach data sets. */
final class DataOption {
  @Option(names = "--data", paramLabel = "NAME=FILE", description = "A data set to attach.")
  Map<String, Path> files = new TreeMap<>();

  @Mixin Uploads uploads = new Uploads();

  Map<String, String> hashes() {
    return uploads.dataSets(files);
  }
}
