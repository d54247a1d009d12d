import dev.twinlane.api.*;
public class Probe implements Strategy {
  Cell n;
  public void declare(Setup s) { n = s.cell("n"); }
  public void onSignal(Context c, Signal s) { n.add(1);
    if (s.has("t")) c.order(Side.BUY, 0, 1, c.lastPrice(0)/100*100 - 2000).immediateOrCancel().tag(s.whole("t",0)).send(); }
}
