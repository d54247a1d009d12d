package dev.twinlane.desk.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ActionLogTest {
  private final List<String> alarms = new CopyOnWriteArrayList<>();

  @TempDir Path directory;

  @Test
  void badNewsIsRecordedAsFailed(@TempDir Path own) throws IOException {
    ActionLog actions = new ActionLog(own, "north.desk", alarm -> {});
    Response notFlat = Response.of(200, Response.JSON, new byte[0], false);

    actions.record(
        new ActionLog.Wish("ann", "flatten", "{}", false), () -> notFlat, Response::text);

    assertThat(actions.last(1).get(0).outcome()).isEqualTo("failed");

    actions.record(new ActionLog.Wish("ann", "halt", "{}", false), () -> notFlat, Response::text);
    assertThat(actions.last(1).get(0).outcome())
        .as("a halt that is latched in part")
        .isEqualTo("unconfirmed");
  }

  @Test
  void anActionIsOnDiskBeforeItStarts() throws IOException {
    ActionLog log = log(directory);

    String during =
        log.record(
            wish("first", false), () -> log(directory).last(1).get(0).outcome(), text -> text);

    assertThat(during).isEqualTo("started");
    assertThat(log.last(9)).map(ActionLog.Action::outcome).containsExactly("done");
  }

  @Test
  void aLineThatACrashCutShortSpoilsNoOther() throws IOException {
    ActionLog log = log(directory);
    log.record(wish("first", false), () -> "€€", text -> text);
    Path file = directory.resolve(ActionLog.FILE);
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 3));

    log.record(wish("sécond", false), () -> "", text -> text);

    assertThat(log.last(9))
        .map(one -> one.action() + " " + one.outcome())
        .containsExactly("sécond done", "first started");
    assertThat(log.last(1)).map(ActionLog.Action::action).containsExactly("sécond");
  }

  @Test
  void onlyAnUrgentActionIsDoneWhenItCannotBeRecorded() throws IOException {
    ActionLog log = log(Files.createFile(directory.resolve("in-the-way")));
    List<String> done = new ArrayList<>();

    assertThatThrownBy(
            () -> log.record(wish("handover", false), () -> done.add("handover"), String::valueOf))
        .hasMessageContaining("cannot be recorded");
    log.record(wish("halt", true), () -> done.add("halt"), String::valueOf);

    assertThat(done).containsExactly("halt");
    assertThat(alarms).isNotEmpty().allMatch(alarm -> alarm.contains("user=ann, action=halt"));
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anActionIsLeftToTheOtherDeskWhenTheDiskHangs() throws Exception {
    Path pipe = hangingFile();
    List<String> done = new ArrayList<>();

    assertThatThrownBy(
            () ->
                log(directory)
                    .record(wish("pause", false), () -> done.add("pause"), String::valueOf))
        .isInstanceOf(ActionLog.Unrecorded.class);

    assertThat(Files.readString(pipe)).contains(ActionLog.STARTED);
    assertThat(done).isEmpty();
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aHaltThatWasAnsweredBeforeASlowDiskStillGetsItsOutcome() throws Exception {
    Path pipe = hangingFile();

    log(directory).record(wish("halt", true), () -> "halted", text -> text);

    String written = "";
    try (RandomAccessFile file = new RandomAccessFile(pipe.toFile(), "rw")) {
      for (byte[] bytes = new byte[4096]; !written.contains("halted"); ) {
        written += new String(bytes, 0, file.read(bytes), StandardCharsets.UTF_8);
      }
    }
    assertThat(written).containsSubsequence(ActionLog.STARTED, "done");
  }

  /** Opening a pipe that nobody reads hangs. */
  private Path hangingFile() throws IOException, InterruptedException {
    Path pipe = directory.resolve(ActionLog.FILE);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    return pipe;
  }

  private ActionLog log(Path where) {
    return new ActionLog(where, "north.desk", alarms::add);
  }

  private static ActionLog.Wish wish(String action, boolean urgent) {
    return new ActionLog.Wish("ann", action, "{\n}", urgent);
  }
}
