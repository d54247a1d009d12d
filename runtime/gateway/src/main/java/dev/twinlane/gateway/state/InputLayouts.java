package dev.twinlane.gateway.state;

import static dev.twinlane.io.Layout.putBytes;
import static dev.twinlane.io.Layout.putChoice;
import static dev.twinlane.io.Layout.putFlag;
import static dev.twinlane.io.Layout.putInt;
import static dev.twinlane.io.Layout.putLong;
import static dev.twinlane.io.Layout.putText;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.state.report.Clues;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.gateway.state.report.Execution.Bearer;
import dev.twinlane.gateway.state.report.Execution.Facts;
import dev.twinlane.io.Components;
import dev.twinlane.io.Layout;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.DetailsLayout;
import java.util.List;
import java.util.Optional;
import org.agrona.MutableDirectBuffer;

/** The bytes of the two inputs that each request brings: its intent, and the venue's reports. */
final class InputLayouts {
  private InputLayouts() {}

  static final class OfSubmit implements Layout<Input.Submit> {
    @Override
    public int write(Input.Submit submit, int version, MutableDirectBuffer buffer, int offset) {
      return putBytes(buffer, putLong(buffer, offset, submit.epoch()), submit.order());
    }

    @Override
    public Input.Submit read(Components from) {
      return new Input.Submit(from.nextLong(), from.nextBytes());
    }
  }

  static final class OfReceived implements Layout<Input.Received> {
    private static final int WITH_FACTS = 2;
    private static final int WITH_CLUES = 8;

    private static final Execution.Kind[] KINDS = Execution.Kind.values();
    private static final Execution.Status[] STATUSES = Execution.Status.values();
    private static final Side[] SIDES = Side.values();
    private static final Reason[] REASONS = Reason.values();
    private static final Clues.Sign[] SIGNS = Clues.Sign.values();
    private static final Clues.Term[] TERMS = Clues.Term.values();

    @Override
    public int versionFor(Input.Received received) {
      Facts facts =
          received.execution().isPresent() ? received.execution().get().facts() : Facts.NONE;
      if (facts.clues().term() != Clues.Term.UNKNOWN || !facts.clues().equals(Clues.NONE)) {
        return WITH_CLUES;
      }
      return facts.equals(Facts.NONE) ? 1 : WITH_FACTS;
    }

    @Override
    public int write(Input.Received received, int version, MutableDirectBuffer buffer, int offset) {
      int at = putLong(buffer, offset, received.connection());
      at = putLong(buffer, at, received.number());
      at = putLong(buffer, at, received.next());
      at = putLong(buffer, at, received.sentNs());
      Optional<Execution> execution = received.execution();
      at = putInt(buffer, at, execution.isPresent() ? 1 : 0);
      return execution.isPresent() ? write(execution.get(), version, buffer, at) : at;
    }

    private static int write(Execution news, int version, MutableDirectBuffer buffer, int offset) {
      int at = putChoice(buffer, offset, news.kind());
      at = putText(buffer, at, news.clientOrderId());
      at = putText(buffer, at, news.originalId());
      at = putLong(buffer, at, news.refusedNumber());
      at = putLong(buffer, at, news.timeNs());
      at = putFlag(buffer, at, news.resent());
      at = putInt(buffer, at, news.symbol());
      at = putChoice(buffer, at, news.side());
      at = putLong(buffer, at, news.lastQuantity());
      at = putLong(buffer, at, news.lastPrice());
      at = putLong(buffer, at, news.filledQuantity());
      at = putLong(buffer, at, news.leavesQuantity());
      at = putChoice(buffer, at, news.reason());
      at = DetailsLayout.INSTANCE.write(news.details(), version, buffer, at);
      at = version >= WITH_FACTS ? write(news.facts(), buffer, at) : at;
      return version >= WITH_CLUES ? write(news.facts().clues(), buffer, at) : at;
    }

    private static int write(Facts facts, MutableDirectBuffer buffer, int offset) {
      int at = putChoice(buffer, offset, facts.status());
      at = putText(buffer, at, facts.ticker());
      at = putInt(buffer, at, facts.bearers().size());
      for (int i = 0; i < facts.bearers().size(); i++) {
        Bearer bearer = facts.bearers().get(i);
        at = putLong(buffer, putInt(buffer, at, bearer.symbol()), bearer.price());
      }
      at = putFlag(buffer, at, facts.sided());
      at = putFlag(buffer, at, facts.leg());
      at = putFlag(buffer, at, facts.replaced());
      at = putFlag(buffer, at, facts.duplicate());
      at = putFlag(buffer, at, facts.timed());
      at = putFlag(buffer, at, facts.repriced());
      at = putFlag(buffer, at, facts.uncompared());
      return putFlag(buffer, at, facts.anew());
    }

    private static int write(Clues clues, MutableDirectBuffer buffer, int offset) {
      int at = putChoice(buffer, offset, clues.sign());
      at = putChoice(buffer, at, clues.term());
      at = putFlag(buffer, at, clues.untotalled());
      at = putFlag(buffer, at, clues.rescaled());
      at = putFlag(buffer, at, clues.fractional());
      return putFlag(buffer, at, clues.secondhand());
    }

    @Override
    public Input.Received read(Components from) {
      return new Input.Received(
          from.nextLong(), from.nextLong(), from.nextLong(), from.nextLong(), readExecution(from));
    }

    private static Optional<Execution> readExecution(Components from) {
      int count = from.nextCount();
      MalformedException.check(count <= 1, "a message of the venue has several executions");
      if (count == 0) {
        return Optional.empty();
      }
      return Optional.of(
          new Execution(
              from.nextChoice(KINDS),
              from.nextText(),
              from.nextText(),
              from.nextLong(),
              from.nextLong(),
              from.nextFlag(),
              from.nextInt(),
              from.nextChoice(SIDES),
              from.nextLong(),
              from.nextLong(),
              from.nextLong(),
              from.nextLong(),
              from.nextChoice(REASONS),
              DetailsLayout.INSTANCE.read(from),
              from.version() >= WITH_FACTS ? readFacts(from) : Facts.NONE));
    }

    private static Facts readFacts(Components from) {
      return new Facts(
          from.nextChoice(STATUSES),
          from.nextText(),
          readBearers(from),
          from.nextFlag(),
          from.nextFlag(),
          from.nextFlag(),
          from.nextFlag(),
          from.nextFlag(),
          from.nextFlag(),
          from.nextFlag(),
          from.nextFlag(),
          from.version() >= WITH_CLUES ? readClues(from) : Clues.NONE);
    }

    private static List<Bearer> readBearers(Components from) {
      Bearer[] bearers = new Bearer[from.nextCount()];
      for (int i = 0; i < bearers.length; i++) {
        bearers[i] = new Bearer(from.nextInt(), from.nextLong());
      }
      return List.of(bearers);
    }

    private static Clues readClues(Components from) {
      return new Clues(
          from.nextChoice(SIGNS),
          from.nextChoice(TERMS),
          from.nextFlag(),
          from.nextFlag(),
          from.nextFlag(),
          from.nextFlag());
    }
  }
}
